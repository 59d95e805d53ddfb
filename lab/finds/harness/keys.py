"""The hash of keys, by which a gap's `keyRanges` name them."""

from collections.abc import Iterable

MASK = 2**64 - 1
GOLDEN = 0x9E3779B97F4A7C15


def mix(bits: int) -> int:
    bits = ((bits ^ bits >> 30) * 0xBF58476D1CE4E5B9) & MASK
    bits = ((bits ^ bits >> 27) * 0x94D049BB133111EB) & MASK
    return bits ^ bits >> 31


def code(value: int | str) -> int:
    if isinstance(value, int):
        return mix((value + GOLDEN) & MASK)
    bits = 1
    for place, letter in enumerate(value):
        bits = (((bits << 23 | bits >> 41) ^ ord(letter)) * GOLDEN + place) & MASK
    return mix(bits)


def key_range(key: Iterable[int | str]) -> int:
    bits = 0
    for value in key:
        bits = mix((bits * 31 + code(value)) & MASK)
    return (bits >> 32) * 60 >> 32
