"""The JSON form of arguments, parameters and results."""

import json
import math

from pindb._json import decode_json, encode_json
from pindb._requests import CLUSTER_TARGET, DEFAULT_OPTIONS, build_sql_request


def test_named_parameters_keep_their_values() -> None:
    request = build_sql_request(CLUSTER_TARGET, [("SELECT :price", {"price": 250})], DEFAULT_OPTIONS)
    assert json.loads(request.body or b"")["statements"][0]["params"] == {"price": 250}


def test_long_integers_and_objects_that_resemble_tagged_values_are_decoded() -> None:
    objects = [{"$base64": "AA"}, {"$base64": "é"}, {"$float": "1"}, {"$float": []}]
    assert decode_json(json.dumps(objects)) == objects
    assert decode_json(f'[1{"0" * 5000}, {{"$base64": "AA=="}}]') == [10**5000, b"\0"]


def test_non_finite_numbers_are_tagged() -> None:
    values = [math.inf, -math.inf, math.nan, 'NaN "Infinity\\', "NaN"]
    text = encode_json(values).decode()
    assert json.loads(text)[:3] == [{"$float": "Infinity"}, {"$float": "-Infinity"}, {"$float": "NaN"}]
    assert repr(decode_json(text)) == repr(values)
