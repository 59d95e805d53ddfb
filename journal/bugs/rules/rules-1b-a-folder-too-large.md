# A folder that was too large to list was taken to have no namesake (the rest of rules-1b)

**Found by** reading.

**How it showed,** in a unit test. With over 50,000 files in a folder of the class path, `Done` surely meant the framework's class, though the application's might be among the rest.

**Cause.** The listing stopped, and said nothing.

**Fix.** It says that it was cut short, and a simple name is then in doubt for the framework's classes.

**Cost.** On such a class path, a rule on `Done` gets gaps until it names the package. The agent prints that.

**Test.** `ClassPathTest.aFolderThatIsTooLargeToListMayHaveANamesake`, seen failing.
