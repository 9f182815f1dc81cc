# K619: A zeroing with `NO_HOLE` that counted as a repeat reserved nothing

- **Found by** a tester, a model. The second fix of [K493](K493-repeated-writes-through-a-proxy.md) had introduced it.
- **Symptom.** Another client had trimmed the range. After a clean restart the equal request succeeded, and the range stayed a hole.
- **Cause.** The comparison accepted a hole whatever the request's flags were.
- **Fix.** After the comparison, the holes are mapped. Zeroing them was rejected, because that could replace a concurrent write.
- **Cost.** The extents are mapped one at a time.
- **Test.** `test_possible_repeat_of_a_zeroing_reserves_its_range`.
