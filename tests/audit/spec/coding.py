"""Section 2: how many shreds a set has, and its Reed-Solomon recovery payloads."""

import numpy as np

PAYLOAD = 1024
_POLYNOMIAL = 0x1002D
_BASIS = (
    0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012,
    0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E,
)  # fmt: skip
_ORDER = 0xFFFF


def _tables():
    """Logarithms and powers of symbols. Zero's logarithm indexes a tail of zeros."""
    element_of = np.zeros(1, np.int32)
    for element in _BASIS:
        element_of = np.concatenate([element_of, element_of ^ element])
    symbol_of = np.argsort(element_of)
    elements, element = [], 1
    for _ in range(_ORDER):
        elements.append(element)
        element = element << 1 ^ (_POLYNOMIAL if element & 0x8000 else 0)
    powers = symbol_of[elements].astype(np.uint16)
    log = np.full(_ORDER + 1, 2 * _ORDER, np.int32)
    log[powers] = np.arange(_ORDER)
    return log, np.concatenate([powers, powers, np.zeros(_ORDER, np.uint16)])


_LOG, _POWER = _tables()


def ceil_div(a, b):
    return -(-a // b)


def shape(length, rule):
    """The numbers of data and recovery shreds for a set of `length` bytes under `rule`, (K, R)."""
    full_k, full_r = rule
    k = max(1, ceil_div(length, PAYLOAD))
    least = min(20, full_r)
    return k, least + ceil_div((full_r - least) * k, full_k)


def recovery(payloads, r, only=None):
    """The `r` recovery payloads of the data `payloads`, or `only` some of them, counted from 0."""
    k = len(payloads)
    halves = np.frombuffer(b"".join(payloads), np.uint8).reshape(k, -1, 2, 32).astype(np.uint16)
    logs = _LOG[halves[:, :, 0] | halves[:, :, 1] << 8]
    c = 1 << (min(k, r) - 1).bit_length()
    i = np.arange(k)
    result = []
    for j in range(r) if only is None else only:
        high, low = (c + j, i) if k <= r else (c + i, j)
        weights = (_LOG[high // c] - _LOG[high ^ low]) % _ORDER
        symbols = np.bitwise_xor.reduce(_POWER[logs + weights[:, None, None]])
        result.append(np.stack([symbols & 0xFF, symbols >> 8], 1).astype(np.uint8).tobytes())
    return result
