import hashlib


def generate_value(byte_count: int, *seed: object) -> bytes:
    """An incompressible value that depends only on `seed`. Equal values in one page would compress each other."""
    return hashlib.shake_128(repr(seed).encode()).digest(byte_count)
