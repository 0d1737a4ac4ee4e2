# An eighth of the day, on separate machines

## The questions

1. Does `whole_day.py` start, load, break and check a cluster on machines that are really apart, and are its readings of each machine's time sound? Network namespaces share one set of CPU and disk counters, so they cannot tell.
   Nine small machines for a few minutes answer this.
2. Does a cluster hold 1.44 billion scans of 120 million live parcels at 400,000 a second, and what do a scan's bytes and cores say about the machines that the whole day needs?
   Two replicas and three copies of the log need about 150 GB of disk, and our own machine has 60 free and no idle core.
3. Does the bulk import keep its pace on a cluster for 1.7 billion rows, where compaction has stopped every earlier load of real journeys? This is asked first, with the earlier forms of state, so that there is time to mend what it shows.
