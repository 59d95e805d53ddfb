"""A real JVM under the agent, beside the load."""

from pathlib import Path

NAME = "bystander"


def command(agent_flag: str, *arguments: str) -> list[str]:
    """Pekko comes from the demo's jar, which lies beside the agent's."""
    agent = Path(agent_flag.removeprefix("-javaagent:").partition("=")[0])
    pekko = agent.with_name("demo") / "causeline-dispatch.jar"
    source = Path(__file__).with_name("Bystander.java")
    return ["java", "-Xmx256m", agent_flag, "-cp", str(pekko), str(source), *arguments]
