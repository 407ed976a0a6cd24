package httpapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// fakeOwners is the tags of a cluster, which take readDelay to read.
type fakeOwners struct {
	byName        map[string]string
	readDelay     time.Duration
	createStreams func(context.Context, []series.Stream) error
	cache         ownerCache
	lastGuard     *organizationGuard
	lastDrops     dropReport
	otherTagCount int
	// isEarlierRelease makes addTags replace values.
	isEarlierRelease bool
	// beforeUpdate runs once, before the next update of tags.
	beforeUpdate func()
}

func (f *fakeOwners) describeStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	select {
	case <-time.After(f.readDelay):
	case <-ctx.Done():
		return nil, series.Errorf(series.CodeUnavailable, "%w", ctx.Err())
	}
	stored := make([]*series.Stream, len(ids))
	for index, id := range ids {
		for name, owner := range f.byName {
			if series.IDFromName(name) == id {
				stored[index] = &series.Stream{Tags: map[string]string{organizationTag: owner}}
				for number := range f.otherTagCount {
					stored[index].Tags[fmt.Sprint("tag", number)] = "value"
				}
			}
		}
	}
	return stored, nil
}

func (f *fakeOwners) addTags(_ context.Context, ids []series.StreamID, changes map[string]string) error {
	if action := f.beforeUpdate; action != nil {
		f.beforeUpdate = nil
		action()
	}
	for name := range f.byName {
		if slices.Contains(ids, series.IDFromName(name)) {
			if owner := f.byName[name]; owner != "" && owner != changes[organizationTag] && !f.isEarlierRelease {
				return series.Errorf(series.CodeInvalid, "the tag already has another value")
			}
			f.byName[name] = changes[organizationTag]
		}
	}
	return nil
}

// claimForSouth returns those of names that the organization "south" may write.
func (f *fakeOwners) claimForSouth(ctx context.Context, names ...string) ([]string, error) {
	return f.claimStreams(ctx, "south", names...)
}

func (f *fakeOwners) claimStreams(ctx context.Context, organization string, names ...string) (accepted []string, _ error) {
	f.lastGuard = &organizationGuard{
		describeStreams: f.describeStreams, createStreams: f.createStreams, addTags: f.addTags, recentOwners: &f.cache, organization: organization,
	}
	runs := make([]client.Run, len(names))
	for index, name := range names {
		runs[index].Stream = series.Stream{ID: series.IDFromName(name), Name: name, Tags: map[string]string{}}
		runs[index].Points = series.Points{Times: []int64{1}, Values: []float64{1}}
	}
	f.lastDrops = dropReport{}
	runs, err := f.lastGuard.claimStreams(ctx, runs, &f.lastDrops)
	for _, run := range runs {
		accepted = append(accepted, run.Stream.Name)
	}
	return accepted, err
}

// requireAccepted also requires that the points of the other names are reported as dropped, with the reason.
func (f *fakeOwners) requireAccepted(t *testing.T, names []string, expected ...string) {
	t.Helper()
	actual, err := f.claimForSouth(t.Context(), names...)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, len(names)-len(expected), f.lastDrops.droppedCount)
	if len(expected) < len(names) {
		require.Contains(t, f.lastDrops.firstDropReason, `belongs to another organization than org="south"`)
	}
}

func TestOtherOrganizationIsRefusedHoweverSlowlyTagsAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owners := &fakeOwners{byName: map[string]string{"m/f": "north"}}
		for _, owners.readDelay = range []time.Duration{0, 20 * time.Second} {
			owners.requireAccepted(t, []string{"m/f"})
		}
		owners.readDelay = time.Hour
		_, err := owners.claimForSouth(t.Context(), "m/f")
		require.True(t, series.HasCode(err, series.CodeUnavailable), "err=%v", err)
		require.False(t, series.AsError(err).MayBeStored)
	})
}

func TestOnlyTheSeriesOfAnotherOrganizationAreRefused(t *testing.T) {
	owners := &fakeOwners{byName: map[string]string{"foreign/f": "north", "own/f": "south", "by-id/f": "0123456789abcdef"}}
	owners.requireAccepted(t, []string{"foreign/new", "foreign/f", "own/f", "by-id/f"}, "own/f", "by-id/f")
}

func TestOrganizationThatLosesAConcurrentCreationWritesNoPoint(t *testing.T) {
	owners := new(fakeOwners)
	owners.createStreams = func(context.Context, []series.Stream) error {
		owners.byName = map[string]string{"lost/f": "north", "won/f": "south"}
		return nil
	}
	owners.requireAccepted(t, []string{"lost/f", "won/f"}, "won/f")
}

func TestWriteFailsIfAnotherOrganizationCreatesItsStreamConcurrently(t *testing.T) {
	owners := &fakeOwners{createStreams: func(context.Context, []series.Stream) error {
		return series.Errorf(series.CodeInvalid, "the node has an earlier release")
	}}
	owners.requireAccepted(t, []string{"m/f"}, "m/f")
	owners.byName = map[string]string{"m/f": "north"}
	err := owners.lastGuard.confirmNewStreams(t.Context())
	require.ErrorContains(t, err, "another organization")
	require.True(t, series.AsError(err).MayBeStored)
}

func TestOnlyTheLastKnownOwnerWritesWhileTagsAreUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owners := &fakeOwners{byName: map[string]string{"m/f": "south"}}
		owners.requireAccepted(t, []string{"m/f"}, "m/f")
		owners.readDelay = time.Hour
		owners.requireAccepted(t, []string{"m/f"}, "m/f")
		owners.readDelay, owners.byName["m/f"] = 0, "north"
		owners.requireAccepted(t, []string{"m/f"})
		owners.readDelay = time.Hour
		_, err := owners.claimForSouth(t.Context(), "m/f")
		require.True(t, series.HasCode(err, series.CodeUnavailable), "err=%v", err)
	})
}

func TestFormerOwnerInASharedBucketWaitsWhileTagsAreUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owners := &fakeOwners{byName: map[string]string{"m/f": "south", "m/g": "north"}}
		_, err := owners.claimStreams(t.Context(), "north", "m/g")
		require.NoError(t, err)
		owners.requireAccepted(t, []string{"m/f"}, "m/f")
		owners.readDelay, owners.byName["m/f"] = time.Hour, "north"
		_, err = owners.claimForSouth(t.Context(), "m/f")
		require.True(t, series.HasCode(err, series.CodeUnavailable), "err=%v", err)
	})
}

func TestStreamWithoutAnOrganizationIsClaimedOrRefused(t *testing.T) {
	owners := &fakeOwners{byName: map[string]string{"m/f": "", "foreign/f": "", "foreign/g": "north"}}
	owners.requireAccepted(t, []string{"m/f", "foreign/f", "foreign/g"}, "m/f")
	require.Equal(t, map[string]string{"m/f": "south", "foreign/f": "", "foreign/g": "north"}, owners.byName)
	require.NoError(t, owners.lastGuard.confirmNewStreams(t.Context()))
	owners.byName["m/f"] = "north"
	require.ErrorContains(t, owners.lastGuard.confirmNewStreams(t.Context()), "another organization")
}

// isWriteAcknowledged reports whether a whole request of organization for the stream m/f succeeds.
func (f *fakeOwners) isWriteAcknowledged(ctx context.Context, organization string) bool {
	accepted, err := f.claimStreams(ctx, organization, "m/f")
	return err == nil && len(accepted) > 0 && f.lastGuard.confirmNewStreams(ctx) == nil
}

func checkOneWriter(isNorthAcknowledged, isSouthAcknowledged bool) error {
	if isNorthAcknowledged && isSouthAcknowledged {
		return errors.New("the writes of both organizations are acknowledged")
	}
	return nil
}

// checkConcurrentClaims runs a whole request of north between the read and the claim of south.
func checkConcurrentClaims(t *testing.T, isEarlierRelease bool) error {
	owners, isNorthAcknowledged := &fakeOwners{byName: map[string]string{"m/f": ""}, isEarlierRelease: isEarlierRelease}, false
	owners.beforeUpdate = func() {
		southGuard := owners.lastGuard
		isNorthAcknowledged, owners.lastGuard = owners.isWriteAcknowledged(t.Context(), "north"), southGuard
	}
	isSouthAcknowledged := owners.isWriteAcknowledged(t.Context(), "south")
	require.True(t, isNorthAcknowledged)
	return checkOneWriter(isNorthAcknowledged, isSouthAcknowledged)
}

func TestOnlyOneOfTwoConcurrentOrganizationsClaimsAnUntaggedStream(t *testing.T) {
	require.NoError(t, checkConcurrentClaims(t, false))
}

func TestOnlyOneOrganizationClaimsAStreamOnANodeOfAnEarlierRelease(t *testing.T) {
	expectedfailure.RequireFailure(t, checkConcurrentClaims(t, true), "both organizations")
}

func TestOrganizationWhoseClaimWasRefusedWaitsWhileTagsAreUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owners := &fakeOwners{byName: map[string]string{"m/f": ""}}
		owners.beforeUpdate = func() { owners.byName["m/f"] = "north" }
		_, err := owners.claimForSouth(t.Context(), "m/f")
		require.ErrorContains(t, err, "already has another value")
		owners.readDelay = time.Hour
		_, err = owners.claimForSouth(t.Context(), "m/f")
		require.True(t, series.HasCode(err, series.CodeUnavailable), "err=%v", err)
	})
}

func TestOrganizationWhoseClaimSucceededWritesWhileTagsAreUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owners := &fakeOwners{byName: map[string]string{"m/f": ""}}
		for _, owners.readDelay = range []time.Duration{0, time.Hour} {
			owners.requireAccepted(t, []string{"m/f"}, "m/f")
		}
	})
}

func TestStreamThatAWriteWithoutAnOrganizationCreatesConcurrentlyIsClaimed(t *testing.T) {
	owners := new(fakeOwners)
	owners.createStreams = func(context.Context, []series.Stream) error {
		owners.byName = map[string]string{"m/f": ""}
		return nil
	}
	owners.requireAccepted(t, []string{"m/f"}, "m/f")
	require.Equal(t, "south", owners.byName["m/f"])
}

func TestOrganizationCannotWriteAStreamWithoutSpaceForItsTag(t *testing.T) {
	owners := &fakeOwners{byName: map[string]string{"m/f": "", "m/g": "south"}, otherTagCount: series.MaxTagCount}
	actual, err := owners.claimForSouth(t.Context(), "m/f", "m/g")
	require.NoError(t, err)
	require.Equal(t, []string{"m/g"}, actual)
	require.Contains(t, owners.lastDrops.firstDropReason, `"m/f" has 64 tags`)
}

func TestOnlyOneOrganizationWritesWhileAChangedTagIsUnreadableAtAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tags := map[string]string{"m/f": "south"}
		northGateway, southGateway := &fakeOwners{byName: tags}, &fakeOwners{byName: tags}
		southGateway.requireAccepted(t, []string{"m/f"}, "m/f")
		tags["m/f"], southGateway.readDelay = "north", time.Hour
		err := checkOneWriter(northGateway.isWriteAcknowledged(t.Context(), "north"), southGateway.isWriteAcknowledged(t.Context(), "south"))
		expectedfailure.RequireFailure(t, err, "both organizations")
	})
}

func TestOrganizationThatCannotBeATagIsInvalid(t *testing.T) {
	owners := &fakeOwners{byName: map[string]string{"m/f": ""}}
	_, err := owners.claimStreams(t.Context(), "\xff", "m/f")
	require.True(t, series.HasCode(err, series.CodeInvalid), "err=%v", err)
}

func TestOwnerAddsFieldsToASeriesWithAFieldOfAnotherOrganization(t *testing.T) {
	owners := &fakeOwners{byName: map[string]string{"m/own": "south", "m/foreign": "north"}}
	owners.createStreams = owners.storeStreams
	owners.requireAccepted(t, []string{"m/own", "m/foreign", "m/new"}, "m/own", "m/new")
}

func TestLoneNewFieldOfAnotherOrganizationsSeriesIsRefused(t *testing.T) {
	owners := &fakeOwners{byName: map[string]string{"m/v": "north"}}
	owners.createStreams = owners.storeStreams
	accepted, err := owners.claimForSouth(t.Context(), "m/f")
	require.NoError(t, err)
	if len(accepted) > 0 {
		err = fmt.Errorf("org=south has claimed %q", accepted)
	}
	expectedfailure.RequireFailure(t, err, "org=south has claimed")
}

func (f *fakeOwners) storeStreams(_ context.Context, streams []series.Stream) error {
	for _, stream := range streams {
		f.byName[stream.Name] = stream.Tags[organizationTag]
	}
	return nil
}
