import random
import unittest

from . import figures
from .results import AGENT, CONTROL, LATE, PLAIN, Sample, from_line, to_line


def case(
    agent: float = 1.02,
    control: float = 1,
    late: float = 1.05,
    records: float = 1.4,
    losses: int = 0,
) -> figures.Case:
    """Ten rounds on machines of very different speeds, in which each arm is off by 1% by turns."""
    rounds = []
    for number in range(10):
        speed, noise = 1000 * (1 + number), 1.01 ** (number % 2 * 2 - 1)
        factors = {PLAIN: noise, CONTROL: control / noise, LATE: late * noise, AGENT: agent / noise}
        rounds.append(
            [
                Sample(arm, 1, speed * factor, 1, 0.05 * speed, 0, 0, 0, records, 0, losses)
                for arm, factor in factors.items()
            ]
        )
    return rounds


def missed(rounds: figures.Case) -> list[str]:
    return [text.partition(":")[0] for met, text in figures.judge(rounds, 5) if not met]


class FiguresTest(unittest.TestCase):
    def test_one_copy_a_side_gives_the_paired_interval(self) -> None:
        found = figures.compare([([110], [100]), ([240], [200]), ([65], [50])])
        self.assertEqual("+19.7 (-2.7 to +47.3)", str(found))

    def test_the_interval_covers_the_truth_19_times_in_20(self) -> None:
        draw = random.Random(1)

        def copies(count: int, level: float) -> list[float]:
            return [level * draw.lognormvariate(0, 0.03) for _ in range(count)]

        covered = sum(
            figures.compare(
                [(copies(3, 1.04 * speed), copies(2, speed)) for speed in (1, 2, 5)]
            ).includes(4)
            for _ in range(2000)
        )
        self.assertAlmostEqual(0.95, covered / 2000, delta=0.015)

    def test_each_miss_is_named(self) -> None:
        self.assertEqual([], missed(case()))
        self.assertEqual(["agent"], missed(case(agent=1.045)))
        self.assertIn("no agent against no agent", missed(case(control=1.03)))
        self.assertEqual(["injected delay"], missed(case(late=1)))
        self.assertEqual(["injected delay"], missed(case(late=1.1)))
        self.assertEqual(["shipped"], missed(case(records=0.5)))
        self.assertEqual(["shipped"], missed(case(losses=1)))

    def test_one_round_proves_nothing(self) -> None:
        self.assertIn("agent", missed(case()[:1]))

    def test_lines_from_separate_machines_combine(self) -> None:
        lines = [to_line({"a case": samples}) for samples in case()]
        self.assertEqual({"a case": case()}, figures.cases(map(from_line, lines)))
