fstore_add_test(growth fstore_cluster)
# For the counts of work. _Znwm is operator new(size_t).
target_link_options(growth_test PRIVATE LINKER:--wrap=_Znwm LINKER:--wrap=pthread_mutex_lock)
