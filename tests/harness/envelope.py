"""The envelope of stored objects and of replication messages."""

import ctypes
import struct

CHECKSUM_BYTES = 8

_XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_XXH3.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
_XXH3.restype = ctypes.c_uint64


def append_checksum(content: bytes) -> bytes:
    return content + struct.pack("<Q", _XXH3(content, len(content)))
