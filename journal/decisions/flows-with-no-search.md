# Correct flows need no search
