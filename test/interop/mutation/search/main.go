// Search prints a seed that fails a check whose message matches its first argument. The second says
// whether offices have pairs, the third whether they have SMB clients, and the fourth whether the workload is extended.
// The fifth is the first seed. A panic does not count, because it
// would not show that the checks detect a mutation. Unlike the testbed, it links only simulated packages,
// so a mutant builds quickly.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"regexp"
	"strconv"
	"strings"

	"sitefs/testbed/simulation"
)

const (
	maxSeedCount = 40_000
	workerCount  = 4
)

func main() {
	expectedFailure := regexp.MustCompile(os.Args[1])
	firstSeed, err := strconv.ParseUint(os.Args[5], 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	first := simulation.Options{Seed: firstSeed, HasPairs: os.Args[2] == "true", HasSMBClients: os.Args[3] == "true", HasExtendedWorkload: os.Args[4] == "true"}
	simulation.RunSeeds(context.Background(), first, maxSeedCount, workerCount, func(_ simulation.Result, err error) {
		if err != nil && expectedFailure.MatchString(err.Error()) && !strings.Contains(err.Error(), "panic") {
			fmt.Println(err)
			os.Exit(0) // Another seed of a mutant may never end.
		}
	})
	log.Fatalf("none of %d seeds fails a check that matches %q", maxSeedCount, expectedFailure)
}
