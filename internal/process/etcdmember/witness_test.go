package etcdmember

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Members 1 to 3 are the donors. They know that member 4 has stored entry 10.
func TestCheckWitnesses(t *testing.T) {
	intact, other := diskState{IsUnfenced: true, MemberID: 4, Index: 10}, diskState{IsUnfenced: true, MemberID: 5, Index: 1}
	oneSite, twoSites := []string{"north", "north", "north"}, []string{"north", "north", "south"}
	for name, test := range map[string]struct {
		donorSites []string
		disks      []diskState
		expected   error
	}{
		"intact disk":                     {twoSites, []diskState{intact}, nil},
		"no locations":                    {[]string{"", "", ""}, []diskState{intact}, nil},
		"discarded log":                   {twoSites, []diskState{{IsUnfenced: true, MemberID: 4, IsDamaged: true}}, nil},
		"empty disk":                      {twoSites, []diskState{{}}, errNoWitness},
		"empty disk and another witness":  {twoSites, []diskState{{}, other}, nil},
		"copied or fenced disk":           {twoSites, []diskState{{MemberID: 4, Index: 10}}, errNoWitness},
		"snapshot with a former ID":       {twoSites, []diskState{{IsUnfenced: true, MemberID: 9, Index: 10}}, errNoWitness},
		"snapshot without a stored entry": {twoSites, []diskState{{IsUnfenced: true, MemberID: 4, Index: 9}}, errNoWitness},
		"one witness against a site":      {oneSite, []diskState{intact, {}}, errNoWitness},
		"two witnesses against a site":    {oneSite, []diskState{intact, other}, nil},
	} {
		var reports []donorReport
		for _, site := range test.donorSites {
			reports = append(reports, donorReport{Site: site, Memberships: [][]uint64{{1, 2, 3, 4, 5, 6}}})
		}
		reports[2].StoredIndexes = map[uint64]uint64{4: 10}
		peers := map[string]*peerState{"silent": nil}
		for index, disk := range test.disks {
			peers[string(rune('a'+index))] = &peerState{Disk: &disk}
		}
		require.ErrorIs(t, checkWitnesses("south", peers, reports), test.expected, name)
	}
}

func TestCopyOfADirectoryIsNoWitness(t *testing.T) {
	isUnfenced := func(directory string) bool {
		return (&supervisor{record: readPromotionRecord(directory)}).inspectDisk(directory).IsUnfenced
	}
	original, copied, detectsCopies := t.TempDir(), t.TempDir(), runtime.GOOS == "linux"
	require.False(t, isUnfenced(original), "an empty directory")
	_, err := writePromotionRecord(original, promotionRecord{MemberID: 4})
	require.NoError(t, err)
	require.True(t, isUnfenced(original))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.Equal(t, !detectsCopies, isUnfenced(copied), "a copy")

	_, err = writePromotionRecord(original, promotionRecord{Fence: 7})
	require.NoError(t, err)
	require.False(t, isUnfenced(original), "a fence")
	content, err := os.ReadFile(filepath.Join(copied, promotionFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(original, promotionFileName), content, 0o600))
	require.Equal(t, !detectsCopies, isUnfenced(original), "the fence is overwritten in place")
}
