# Fixes that are not merged

Apply each with `git apply --3way`.
