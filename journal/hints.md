# Hints in place of polling

(Results follow.)
