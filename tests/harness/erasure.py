"""Searches the store and the cache files for a marker. Shares no code with fstore."""

import ctypes
import io
import re
from collections.abc import Iterator
from pathlib import Path

from harness.store import Store

LZ4 = ctypes.CDLL("liblz4.so.1")
DIRECTORY_HEADER = re.compile(rb"FSTR([\x01\x02])\x06")


def read_varint(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | read_varint(stream) << 7


def list_pages(pack: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Returns each page as it is stored, and decompressed."""
    *_, header = DIRECTORY_HEADER.finditer(pack)
    pages, directory = io.BytesIO(pack), io.BytesIO(pack[header.end() :])
    for _ in range(read_varint(directory)):
        read_varint(directory)
        directory.read(16)
        stored = pages.read(read_varint(directory))
        saved_bytes = read_varint(directory) if header[1] == b"\x02" else 0
        plain = ctypes.create_string_buffer(stored, len(stored) + saved_bytes)
        assert not saved_bytes or LZ4.LZ4_decompress_safe(stored, plain, len(stored), len(plain)) == len(plain)
        yield stored, plain.raw
    assert pages.tell() == header.start()


class MarkerSearch:
    """A cache file has no directories, so it is searched for the stored form of the pages that had the marker."""

    def __init__(self, marker: bytes) -> None:
        self._marker = marker
        self.stored_forms = {marker}

    def search_store(self, store: Store) -> list[str]:
        """Returns the keys of the objects with the marker."""
        keys = []
        for key in store.list_objects():
            body = store.find_object(key) or b""
            pages = list_pages(body) if key.startswith("packs/") and DIRECTORY_HEADER.search(body) else []
            stored_forms = {stored for stored, plain in pages if self._marker in plain}
            self.stored_forms |= stored_forms
            if stored_forms or self._marker in body:
                keys.append(key)
        return keys

    def search_files(self, directory: Path) -> list[Path]:
        contents = ((path, path.read_bytes()) for path in directory.rglob("*") if path.is_file())
        return [path for path, content in contents if any(form in content for form in self.stored_forms)]
