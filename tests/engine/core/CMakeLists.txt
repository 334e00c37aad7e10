fstore_add_test(engine fstore_checkpoint fstore_support)
# For the allocation counts of adoption_cost_test.cc. _Znwm is operator new(size_t).
target_link_options(engine_test PRIVATE LINKER:--wrap=_Znwm)
