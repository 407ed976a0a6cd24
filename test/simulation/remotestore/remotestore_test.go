package remotestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

func runClient(t *testing.T, bucket *Bucket, conditions Conditions, body func(*virtual.Process, objectstore.Store)) {
	loop := virtual.NewLoop(1)
	process, route := loop.NewProcess("client"), NewRoute(loop, func() time.Duration { return time.Millisecond })
	route.Degrade(conditions, time.Hour)
	process.Go(func() { body(process, route.Connect(process, bucket)) })
	if err := loop.Run(); err != nil {
		t.Fatal(err)
	}
}

func listNames(bucket *Bucket) (names []string) {
	for _, info := range bucket.ListObjects("") {
		names = append(names, info.Name)
	}
	return names
}

func TestAbandonedUploadTakesEffectLater(t *testing.T) {
	bucket := NewBucket()
	var clone *Bucket
	runClient(t, bucket, Conditions{MaxDelay: time.Hour}, func(process *virtual.Process, objects objectstore.Store) {
		ctx, cancel := process.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := objects.Put(ctx, "abandoned", []byte{1}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Put returned %v, expected a timeout", err)
		}
		clone = bucket.Clone()
		process.Kill()
		_ = objects.Put(t.Context(), "after the exit", []byte{1})
	})
	if before, after := listNames(clone), listNames(bucket); len(before) != 0 || !slices.Equal(after, []string{"abandoned"}) {
		t.Errorf("the objects are %q and then %q, expected none and then the abandoned one", before, after)
	}
}

func TestSomeFailedUploadsAreStored(t *testing.T) {
	const uploadCount = 50
	bucket := NewBucket()
	runClient(t, bucket, Conditions{FailureProbability: 1}, func(_ *virtual.Process, objects objectstore.Store) {
		for index := range uploadCount {
			if err := objects.Put(t.Context(), fmt.Sprint(index), []byte{1}); !errors.Is(err, ErrUnavailable) {
				t.Errorf("Put returned %v, expected ErrUnavailable", err)
			}
		}
	})
	if storedCount := len(listNames(bucket.Clone())); storedCount == 0 || storedCount == uploadCount {
		t.Errorf("%d of %d objects are stored, expected some", storedCount, uploadCount)
	}
}
