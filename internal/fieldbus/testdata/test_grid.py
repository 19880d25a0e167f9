"""Compares the example's grid model with closed-form results."""

import math
import unittest

from grid import Grid


class GridTest(unittest.TestCase):
    def test_frequency_decays_exponentially_with_a_saturated_governor(self) -> None:
        # The deficit is 132 - 40 MW, the damping 1200 / 50 MW/Hz, and the time constant 2 * 7800 / 1200 s.
        model, settled_hertz = Grid(step_count=200, frequency_hertz=49.5, governor_megawatts=40), 50 - 92 / 24
        for _ in range(1300):
            model.advance_step(0)
        self.assertAlmostEqual(model.frequency_hertz, settled_hertz + (49.5 - settled_hertz) / math.e, delta=0.001)

    def test_shedding_the_lost_power_keeps_the_frequency(self) -> None:
        model = Grid()
        for step in range(6000):
            model.advance_step(132 if step >= 200 else 0)
            self.assertEqual(model.frequency_hertz, 50)


unittest.main()
