# A dimension with ties lost its rows

**How it showed.** A join with "the two best shops" was empty when all shops had the same stars.

**Cause.** The planner made a narrow copy of the dimension, which broke ties by the key alone, and joined with both.

**Fix.** That of [views-13](bug-views-13-one-row-takes-two-places.md): ties are broken by the same columns in every copy.

**Test.** "A ranking that is joined as a dimension" in `testing/engine/stories/ties.story`.

**Cost.** See [views-13](bug-views-13-one-row-takes-two-places.md).
