package certification_test

import "testing"

func TestCertificateIsRepeatedOnlyWithinAHopOfTheVerdictEnd(t *testing.T) {
	for spareHopCount, countPerHead := range []int{2, 1} {
		f, silent := newCertifier(nil, nil), findLeafID()
		f.acknowledgeGroups(0, silent)
		answerAt := f.layout.Timing.GetVerdictEnd((slot + 1).GetStart())
		if spareHopCount > 0 {
			answerAt -= f.layout.Timing.Hop
		}
		f.RunUntil(answerAt, f)
		f.HandleAck(silent, newAck())
		if count, expected := len(f.takeCertificates(f.Now)), countPerHead*len(f.layout.Heads); count != expected {
			t.Errorf("spareHopCount=%d: %d certificates, expected %d", spareHopCount, count, expected)
		}
	}
}
