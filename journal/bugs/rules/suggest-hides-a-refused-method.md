# `suggest` hid a key that could not be read

**Found by** a tester of 0.8.0.

**How it showed.** It mined 0 flows of 30, advised more traffic, and found no race.

**Cause.** An unreadable key was taken for none, and nothing counted those.

**Fix.** A note counts them, and names the option for a method. "No race was found" is said only if enough flows were mined.

**Test.** `TrafficStudiesTest.noRaceIsDeniedWhereNothingWasMined`, and the find of this name.
