package s3_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// TestAPI runs the same cases on each database, and then checks that they have left no photo that no key names.
func TestAPI(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	foreignPhoto := cluster.UploadPhotos(1)[0]
	databases := map[string]func(testing.TB) string{
		"sqlite":   indextest.NewSQLiteURL,
		"postgres": func(testing.TB) string { return indextest.StartPostgres(t).CreateDatabase(t) },
	}
	var gateways []*gateway
	var finishSlowReads []func()
	for name, createDatabase := range databases {
		g := startGateway(t, cluster, createDatabase(t))
		gateways = append(gateways, g)
		finishSlowReads = append(finishSlowReads, startSlowRead(t, g))
		for caseName, run := range map[string]func(*testing.T, *gateway){
			"buckets": testBuckets, "objects": testObjects, "ranges": testRanges, "read conditions": testReadConditions,
			"write conditions": testWriteConditions, "copies": testCopies, "batch deletes": testBatchDeletes, "odd keys": testOddKeys,
			"listings": testListings, "multipart": testMultipart, "multipart errors": testMultipartErrors,
			"signatures": testSignatures, "restrictions": testRestrictions, "presigned URLs": testPresignedURLs,
			"forms": testForms, "CORS": testCORS, "bad bodies": testBadBodies, "signed chunks": testSignedChunks,
			"unsupported": testUnsupportedRequests, "overwrite race": testReadDuringOverwrite, "metrics": testMetrics,
			"self-copy race": testSelfCopyRace, "self-copy in parts": testSelfCopyInParts, "repeated completion": testRepeatedCompletion,
			"empty put": testExpectationWithoutBody, "empty If-Match": testEmptyIfMatch, "control characters": testBatchDeleteOfControlCharacters,
			"abandoned delete": testAbandonedDelete, "memory of a download": testDownloadKeepsItsMemory,
		} {
			t.Run(name+"/"+caseName, func(t *testing.T) { run(t, g) })
		}
	}
	for caseName, run := range map[string]func(*testing.T, *gateway){"AWS CLI": testAWSCLI, "boto3": testBoto3, "rclone": testRclone, "browser": testBrowser} {
		t.Run(caseName, func(t *testing.T) { run(t, gateways[0]) })
	}
	t.Run("migration", func(t *testing.T) { testMigration(t, gateways[0], gateways[1]) })
	for _, finish := range finishSlowReads {
		finish()
	}
	for position, g := range gateways {
		g.requireExactPhotos(t, append(gateways[1-position].listReferencedPhotos(t), foreignPhoto.ID)...)
		output, err := g.runCommand("check")
		require.NoError(t, err, output)
	}
}
