package pb

import (
	"slices"
	"strings"
)

// NewVoter takes the fields of an etcd member.
func NewVoter(id uint64, name string, clientURLs []string) *Voter {
	voter := &Voter{Member: id, Name: name}
	if len(clientURLs) > 0 {
		_, voter.Endpoint, _ = strings.Cut(clientURLs[0], "://")
	}
	return voter
}

// GetLastMembership returns nil if x is nil, or describes an empty or damaged disk.
func (x *CoordinatorReport) GetLastMembership() *Membership {
	if len(x.GetMemberships()) == 0 {
		return nil
	}
	return x.Memberships[len(x.Memberships)-1]
}

// HasVoter reports whether the etcd member with the ID member votes in x, which may be nil.
func (x *Membership) HasVoter(member uint64) bool {
	return slices.ContainsFunc(x.GetVoters(), func(voter *Voter) bool { return voter.Member == member })
}
