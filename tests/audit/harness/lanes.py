"""Lets a client that knows only one lane use the last of several, while the others stay empty."""

from collections.abc import Iterator

from google.protobuf.message import Message

from harness.api import pb

_SLOTS = "slot", "from_slot", "first_slot", "missing", "invalid"


class InLastLane:
    """Stands for a node's API. Each slot that it is given, or gives, is a place in that lane."""

    def __init__(self, api, lanes):
        self._api, self._lanes, self._lane = api, lanes, lanes - 1

    def __getattr__(self, method):
        def call(asked, *more):
            is_stream = isinstance(asked, Iterator)
            asked = map(self._request, asked) if is_stream else self._request(asked)
            reply = getattr(self._api, method)(asked, *more)
            return _Stream(reply, self._reply) if isinstance(reply, Iterator) else self._reply(reply)

        return call

    def _request(self, request):
        if isinstance(request, pb.SetRootRequest):
            request.cut.tips[:] = [b""] * self._lane + [request.block.id]
            request.ClearField("block")
        for part in _parts(request):
            _renumber(part, lambda place: place // self._lanes)
            if "lane" in part.DESCRIPTOR.fields_by_name:
                part.lane = self._lane
        return request

    def _reply(self, reply):
        for part in _parts(reply):
            _renumber(part, lambda slot: slot * self._lanes + self._lane)
        return reply


class _Stream:
    def __init__(self, call, convert):
        self._call, self._convert = call, convert

    def __iter__(self):
        return map(self._convert, self._call)

    def __getattr__(self, name):
        return getattr(self._call, name)


def _parts(message):
    """The message, and all those inside it."""
    yield message
    for field, value in message.ListFields():
        if field.message_type and not field.message_type.GetOptions().map_entry:
            for inner in [value] if isinstance(value, Message) else value:
                yield from _parts(inner)


def _renumber(message, convert):
    for field in message.DESCRIPTOR.fields:
        if field.name in _SLOTS and (not field.has_presence or message.HasField(field.name)):
            setattr(message, field.name, convert(getattr(message, field.name)))
