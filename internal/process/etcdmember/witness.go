package etcdmember

import (
	"errors"
	"fmt"
	"slices"
)

// Three donors of six intersect every quorum, but the other three can have been promoted, and only their disks record that.
// A witness is one of those others whose disk proves that no promotion has fenced it. It can be the recovering member.
//
// Invariant: a recovery gives no quorum to a history that a promotion has ended. The exception is a snapshot of a volume
// from after the member's last contact with the donors, which equals its intact disk. test/modelcheck/history_test.go has the model.

var errNoWitness = errors.New("the members that do not run may have been promoted; start them with their original disks, or run 'phasordb promote'")

// checkWitnesses returns nil if peers, which include this member, have enough witnesses for the donors of reports.
func checkWitnesses(ownSite string, peers map[string]*peerState, reports []donorReport) error {
	// The usual promotion is that of a whole site against another, so one disk is not enough against that.
	neededCount, site := 1, reports[0].Site
	if site != "" && site != ownSite && !slices.ContainsFunc(reports, func(report donorReport) bool { return report.Site != site }) {
		neededCount = 2
	}
	witnessCount := 0
	for _, peer := range peers {
		if peer != nil && peer.Disk != nil && peer.Disk.isWitness(reports) {
			witnessCount++
		}
	}
	if witnessCount < neededCount {
		return fmt.Errorf("%d of them answer with an original and current disk, expected %d: %w", witnessCount, neededCount, errNoWitness)
	}
	return nil
}

func (d *diskState) isWitness(reports []donorReport) bool {
	lacksStoredEntry := func(report donorReport) bool { return d.Index < report.StoredIndexes[d.MemberID] }
	// The file of the promotions outlasts a log that is damaged, or that an interrupted start has discarded.
	return d.IsUnfenced && slices.Contains(reports[0].Memberships[0], d.MemberID) && (d.Index == 0 || !slices.ContainsFunc(reports, lacksStoredEntry))
}
