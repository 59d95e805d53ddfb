#!/usr/bin/env bash
# One test of the build, by its module, class and name. A test that did not run is no result.
module=$1 class=$2 name=$3
if [[ $class == *IT ]]; then
  goal=(verify -Dtest=None "-Dit.test=$class#$name")
else
  goal=(test "-Dtest=$class#$name")
fi
rm -f "$module"/target/*-reports/TEST-*."$class".xml
mvn -B -q -Dquick -pl "$module" -am -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfailsafe.failIfNoSpecifiedTests=false "${goal[@]}" "${@:4}"
status=$?
results=("$module"/target/*-reports/TEST-*."$class".xml)
# An open bug's test is marked as expected to fail, and the build turns its outcome round.
! grep -qs "'expected to fail' succeeded" "${results[@]}" || exit 0
! grep -qs ExpectedToFailExtension "${results[@]}" || exit 1
grep -qsE '<testsuite .* tests="[1-9].* skipped="0"' "${results[@]}" || exit 2
exit "$status"
