"""A black-box audit of the guarantees. It shares no checking code with `fstore bench` or the simulation."""
