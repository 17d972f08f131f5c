# Python said that a reversed refund stood

Severity: wrong answer. Status: fixed.

**How it showed.** A refund was credited and reversed over ISO 8583. An edge's lookup said `reversed`, and Python's `History.reversed` was false.

**Cause.** It knew only the kind `reverse`, and a refund is taken back by `reverse_refund`.

**Fix.** It counts every reversal but a partial one, as the edge does.

**Test.** `test_python_and_the_edge_agree_that_a_refund_was_reversed`, in `testing/end_to_end/test_archive.py`.

**Cost.** None.
