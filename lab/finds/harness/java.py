"""Fetches class paths, and compiles the applications."""

import os
import shutil
import tempfile
from pathlib import Path

from .processes import execute

CLASS_PATH_GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"


def maven_libraries(pom: Path, *options: str) -> str:
    """A pom's class path. It is kept in the environment, for a script that leaves the network."""
    variable = f"{pom.parent.name.upper()}_LIBRARIES"
    if variable not in os.environ:
        with tempfile.TemporaryDirectory() as folder:
            shutil.copy(pom, folder)
            output = "-Dmdep.outputFile=libraries"
            execute("mvn", "-B", "-q", *options, CLASS_PATH_GOAL, output, cwd=folder)
            os.environ[variable] = Path(folder, "libraries").read_text()
    return os.environ[variable]


def demo_libraries(home: Path) -> str:
    """The demo's jar in a build, which brings Pekko with it."""
    return str(home / "demo/causeline-dispatch.jar")


def javac(libraries: str, classes: Path, *arguments: object) -> str:
    """Compiles into `classes`, and returns the class path that runs the result."""
    execute("javac", "-J-XX:TieredStopAtLevel=1", "-cp", libraries, "-d", classes, *arguments)
    return f"{classes}:{libraries}"


def agent_flag(home: Path, monitors: str, name: str) -> str:
    return f"-javaagent:{home}/causeline-agent.jar=monitors={monitors},name={name}"
